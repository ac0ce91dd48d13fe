# Uniform Python parameters were compared only by their pickled bytes

**Symptom.** With a true `has_uniform_parameters`, the loop returned a wrong carry if successive parameters were constants with equal fields that compare by identity, or
instances of an array subclass that differ in an attribute. Other true programs failed: a local function or named tuple cannot be pickled. A set of strings, the padding of a `longdouble`
and a cached property that only some ranks had evaluated can all give different bytes on different ranks.

**Cause.** Verification had replaced the program's equality with that of bytes. For a C++ plain value the bytes imply equality. A pickled form does not, nor does equality imply it.

**Options.** Ignoring the option in Python would delete the encoder, but also chained batches, which the manual promises there.

**Fix.** Parameters are reused only if their bytes and the program's comparison both agree. The encoder sorts sets, omits padding and cached properties, and describes classes, local functions and
the attributes of arrays. Two limits remain: a value must not contain itself, and ranks that return different objects with equal fields count as agreeing.

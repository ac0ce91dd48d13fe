# connect() failed under a French locale

**Found by** an independent model tester of the clients.

**Cause.** The library parsed `/proc/self/maps` with a stream in the program's global C++ locale, whose separator of thousands was a space.

**Fix.** That stream uses the classic locale, and so do the two others in the library that read several numbers from one line. The agent and the command never change their locale.

**Test.** `ForeignLauncher.GlobalLocaleDoesNotAffectConnect` fails without the fix.

# An integer of more than 64 bits in the output's metadata was rounded

**Found by** an independent model tester of the clients: 2⁷⁰ + 1 came back as `1.1805916207174113e+21`.

**Cause.** The manifest embeds the metadata as parsed JSON, and the library reads such an integer as a double.

**Fix.** The loop refuses it, and advises a string. The parser's ordinary callback sees only the double, so refusing large values there would also have refused `1e30`; the SAX interface has the text.
Storing the text unparsed would not help the readers of `manifest.json`, which round it too.

**Test.** `ManifestFormat.RefusesMetadataWithAnIntegerThatItWouldRound` fails without the fix.

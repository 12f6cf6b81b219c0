# page-uncovers-overtyped-words

State: fixed. Rank 2. Harm: exposure.

A page showed a name that its document had typed over with X or covered with a drawn box, and showed struck signs as if they stood.

**Found by.** An independent test of the operator's tools, by a model, in 2 of 2 runs. The box was tried once, by hand.

**Cause.** All kinds of strikethrough were listed as harmless. Marks were put only round words, so the signs at a struck text's ends lost their line. A drawing was only left out.

**Fix.** Overtyped words become a bar. A struck sign keeps its line. Quoting the place was tried first, and gave needless notices in 136 drawn documents. No page is made of a document with a filled box that has no words and floats over the text, since only its layout says what that covers.

**Cost.** A box that covers nothing is refused too: 3 of 1,038 test documents of other projects have one. In OpenDocument that is also so if it has no fill, or the text flows round it.

**What it does not do.** A picture, an ellipse or a thick line over a word is still only told of as a drawing.

**Test.** `manuscript.TestEachFormatIsReadByItsOwnRules`, `manuscript.TestAStruckSignKeepsItsLine` and `manuscript.TestNoPageIsMadeOfATextWithABoxDrawnOverIt`.

# A night that release 0.4.0 had converted hid its reversals from the next night

**Found by** a model tester, from another's remark that such a night closes with an empty `last_trade`. I had first judged that lead harmless, because the settlements were handled.

**Symptom.** Release 0.4.0 converted Monday, which ended with a reversal that has its trade's key and time, and this release resumed it. Tuesday repeated that row. It was refused only for a possible fee settlement,
and after the operator had followed that message's advice, the position was 97 instead of 107, with status 0. A book in `USd` was also refused without cause.

**Cause.** The value `unknown` in `last_trade` tells the next night that the list of reversals is incomplete. A closing file of 0.4.0 got that value, but events of 0.4.0 did not.

**Fix.** `EventSource::list_closing_books` sets it for each book with such events. `SuccessiveNights.AReversalThatAnEarlierReleaseHasConvertedIsNotRepeated` shows it, and the tester's twelve cases now agree with one of their controls.

# Feeding a full list delivered some messages twice

**Found by** the outside test of the connectors (connect-12).

**How it showed.** More messages were set aside than the list takes, and the operator fed it until it stayed empty. Up to 790 of 1,500 came twice.

**Cause.** The list kept the items that fitted, and refused the request. Its sender repeated all of it, and a fed item's name was no longer there to stop that. The library also called every request refused that came before a refused one.

**Fix.** A request is taken whole unless the list is full already, and otherwise not at all. The library remembers exactly which were refused.

**Cost.** The list can exceed its room by one request.

**Test.** `SettingAside.ARequestIsTakenWholeOrNotAtAllAndItsSenderIsToldWhich`.

// Tampers with the link in both directions, through a snapshot and the live log. Then the standby takes over on
// whatever it was fed. Neither node may crash.

#include "small_pair.h"
#include "tamper.h"

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  using namespace hitless;
  FuzzedDataProvider input(data, size);
  fuzz::SmallPair pair;
  pair.on_link = [&](Bytes& bytes) { fuzz::Tamper(bytes, input); };
  pair.Start(Side::kA);
  pair.Start(Side::kB);
  pair.RunFor(120ms);
  pair.Converse(Side::kA);
  if (input.ConsumeBool()) {
    pair.Kill(Side::kB);
    pair.Start(Side::kB);
    pair.RunFor(160ms);
  }
  pair.Kill(Side::kA);
  pair.RunFor(80ms);
  pair.Converse(Side::kB);
  return 0;
}

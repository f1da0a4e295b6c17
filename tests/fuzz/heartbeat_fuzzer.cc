// Tampers with the heartbeats, through a start, a takeover and a rejoin. A lying mate can cost the pair its service,
// but neither node may crash.

#include "small_pair.h"
#include "tamper.h"

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  using namespace hitless;
  FuzzedDataProvider input(data, size);
  fuzz::SmallPair pair;
  pair.on_heartbeat = [&](Bytes& bytes) { fuzz::Tamper(bytes, input); };
  pair.Start(Side::kA);
  pair.Start(Side::kB);
  pair.RunFor(120ms);
  pair.Converse(Side::kA);
  pair.Kill(Side::kA);
  pair.RunFor(80ms);
  pair.Start(Side::kA);
  pair.RunFor(160ms);
  return 0;
}

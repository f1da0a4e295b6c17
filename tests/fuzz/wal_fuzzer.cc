// Restarts a lone primary on a WAL that has been tampered with, both under its checksums and over them. Whether
// the node then resumes or spools, it may not crash.

#include "replication/wal_format.h"
#include "small_pair.h"
#include "tamper.h"

namespace hitless::fuzz {
namespace {

Bytes WithFactsTampered(uint64_t segment, ByteView file, FuzzedDataProvider& input) {
  Bytes rewritten;
  while (const auto raw = TakeRecord(file)) {
    replication::WalEntry entry = *replication::DecodeEntry(segment, *raw);
    Bytes facts;
    if (auto* batch = std::get_if<replication::WalBatch>(&entry)) {
      Append(facts, batch->facts);
      Tamper(facts, input);
      batch->facts = facts;
    }
    replication::AppendEntry(rewritten, segment, entry);
  }
  return rewritten;
}

}  // namespace
}  // namespace hitless::fuzz

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  using namespace hitless;
  FuzzedDataProvider input(data, size);
  fuzz::SmallPair pair;
  pair.Start(Side::kA);
  pair.Start(Side::kB);
  pair.RunFor(40ms);
  pair.Kill(Side::kB);
  pair.RunFor(80ms);
  pair.Converse(Side::kA);
  pair.Kill(Side::kA);
  for (auto& [segment, file] : pair.wal(Side::kA)) {
    file = fuzz::WithFactsTampered(segment, file, input);
    fuzz::Tamper(file, input);
  }
  pair.Start(Side::kA);
  pair.RunFor(80ms);
  pair.Converse(Side::kA);
  return 0;
}

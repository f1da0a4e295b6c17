#pragma once

#include "host/arbiter/arbiter.h"

// The record as people read it, with etcdctl or in the embedded arbiter's output. Unknown keys are ignored.
namespace hitless::host::arbiter {

// A record, and the names that it gives the two sides.
struct NamedRecord {
  pair::Record record;
  Machines machines;
  std::chrono::system_clock::time_point written_at;  // by its writer's clock
  std::string key_name;                              // see Config; versions up to 2.0.0 write none
};

std::string ToJson(const NamedRecord& named);
absl::StatusOr<NamedRecord> RecordFromJson(std::string_view text);
// Whether it was a record once, and the store has changed it since.
bool IsDamagedRecord(std::string_view text);
// Whether the later text says only that the primary lives, and how far its WAL has got.
bool OnlyRenews(std::string_view earlier, std::string_view later);

std::string_view NameOf(pair::Reason reason);

}  // namespace hitless::host::arbiter

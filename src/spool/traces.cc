#include "spool/traces.h"

namespace hitless::spool {

std::optional<Index> TraceOf(const Index& index) {
  if (!index.head || !index.head->origin || index.head->origin->keepers.empty()) return std::nullopt;
  Bytes place;
  Encoder{place}(index.label.lineage, index.stamp(), index.head->maker);
  Index trace{.label = {.id = {DigestOf(Mark::kTrace, {Crc64(place)}).value},
                        .application = std::string(kNoApplication),
                        .lineage = index.label.lineage,
                        .epoch = index.label.epoch}};
  trace.head = {.branch = index.head->branch,
                .is_partial = true,
                .index = index.head->index,
                .origin = Origin{.keepers = index.head->origin->keepers, .revealed = index.head->revealed()},
                .maker = index.head->maker};
  return trace;
}

// A partial copy without a mailbox leaves no spool.
bool IsTrace(const Index& index) {
  return index.label.application == kNoApplication && index.head && index.head->is_partial;
}

}  // namespace hitless::spool

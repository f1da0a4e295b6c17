// Holds the workers' copies of the table to one order, by what they have logged of the keys of shared_keys.h.
#pragma once
#include <map>
#include <tuple>
#include <unordered_map>
#include <utility>
#include <vector>

#include "common.h"

// A commit whose send was on the wire before a message must be in the table of whoever receives that message.
class TablePrecedence {
 public:
  TablePrecedence(const std::vector<Log>& workers, const Log& wire) {
    for (const Log& log : workers) ReadCommits(log);
    for (const Record& chunk : wire) {
      if (chunk.type != kWireData) continue;
      if ((chunk.flags & kFromGateway) == 0) {
        arrivals_.try_emplace(chunk.id, chunk.time);
      } else if (const auto send = commits_by_send_.extract(chunk.id)) {
        revealed_.emplace_back(chunk.time, send.mapped());
      }
    }
  }

  std::vector<const Record*> MessagesAheadOfTable(const Log& log) {
    constexpr uint64_t kErrorOfCaptureNs = 100'000;
    std::vector<const Record*> early;
    std::map<uint64_t, uint64_t> known;  // the last commit of each tenure
    uint64_t tenure = 0;
    auto next = revealed_.begin();
    for (const Record& record : log) {
      if (record.type == kResumed) {
        tenure = record.len;
        known.clear();
        next = revealed_.begin();
      }
      if (record.type == kCommitSeen) known[record.id] = record.aux;
      if (!IsLiveMessage(record)) continue;
      for (; next != revealed_.end() && next->first + kErrorOfCaptureNs < arrivals_[record.id]; ++next) {
        const auto [writer, number] = next->second;
        if (lineages_[writer] == lineages_[tenure] && known[writer] < number) early.push_back(&record);
      }
    }
    return early;
  }

 private:
  using Commit = std::pair<uint64_t, uint64_t>;  // a tenure, and its number there

  static bool IsLiveMessage(const Record& record) {
    return record.type == kReceive && (record.flags & kFromSpool) == 0;
  }

  void ReadCommits(const Log& log) {
    uint64_t tenure = 0;
    std::vector<uint64_t> sends;
    for (const Record& record : log) {
      if (record.type == kResumed) tenure = record.len;
      if (IsLiveMessage(record)) lineages_[tenure] = record.name >> 48;
      if (record.type == kSend) sends.push_back(record.id);
      if (record.type != kCommit) continue;
      for (const uint64_t send : std::exchange(sends, {})) commits_by_send_[send] = {tenure, record.aux};
    }
  }

  std::unordered_map<uint64_t, Commit> commits_by_send_;  // until that is on the wire
  std::vector<std::pair<uint64_t, Commit>> revealed_;     // with the time
  std::unordered_map<uint64_t, uint64_t> arrivals_;       // by message
  std::map<uint64_t, uint64_t> lineages_;                 // by tenure
};

// Each worker sees some of the writes of a contested key. Returns the first that fits no order of all, or null.
inline const Record* FirstWriteOutOfOrder(const std::vector<Log>& workers) {
  struct Write {
    const Record* record = nullptr;
    std::vector<Write*> successors;
    size_t predecessors = 0;
  };
  std::map<std::tuple<uint16_t, uint64_t, uint64_t>, Write> writes;
  for (const Log& log : workers) {
    std::map<uint16_t, Write*> latest;
    for (const Record& record : log) {
      if (record.type == kResumed) latest.clear();
      if (record.type != kWriteSeen) continue;
      Write& write = writes[{record.stream, record.id, record.aux}];
      write.record = &record;
      Write* const before = std::exchange(latest[record.stream], &write);
      if (before == nullptr || before == &write) continue;
      before->successors.push_back(&write);
      ++write.predecessors;
    }
  }
  std::vector<Write*> ordered;
  for (auto& [name, write] : writes) {
    if (write.predecessors == 0) ordered.push_back(&write);
  }
  for (size_t i = 0; i < ordered.size(); ++i) {
    for (Write* const successor : ordered[i]->successors) {
      if (--successor->predecessors == 0) ordered.push_back(successor);
    }
  }
  const Record* first = nullptr;
  for (const auto& [name, write] : writes) {
    if (write.predecessors != 0 && (first == nullptr || write.record->time < first->time)) first = write.record;
  }
  return first;
}

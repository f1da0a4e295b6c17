#pragma once

#include <gtest/gtest.h>

#include "small_pair.h"

namespace hitless::node {

// A single gateway, and what it hands to the spool after a power cut.
class DamagedWal {
 public:
  static constexpr size_t kSector = 492;  // without its stamp

  explicit DamagedWal(size_t slack = 64 * kMiB) {
    pair.configure = [](pair::Config& config) { config.single = config.wal_always = true; };
    pair.wal_slack = slack;
    pair.on_spool_order = [this](Side, const spool::Order& order) {
      if (const auto* const keep = std::get_if<spool::Keep>(&order)) {
        for (const spool::Copy& copy : keep->copies) Read(copy);
      }
    };
    pair.Start(Side::kA);
    pair.RunFor(100ms);
    tag = pair.Open(Side::kA).value();
  }

  // Notes where the batch of each ends up, and consumes each if so asked.
  void Receive(uint32_t count, bool consumes = false) {
    for (; count > 0; --count) {
      const size_t begin = segment().size();
      pair.FromPeer(Side::kA, tag, fuzz::DataChunk(++tsn, sim::kUnordered | fuzz::kWholeMessage, 300));
      pair.RunFor(8ms);
      places[tsn] = {begin, segment().size()};
      if (!consumes) continue;
      pair.RunFor(16ms);
      pair.FromApplication(Side::kA, mailbox::frame::Consumed{{tsn + 1}});  // The first delivery is the Up.
    }
    pair.RunFor(16ms);
  }
  void RestartWithZeros(fuzz::SmallPair::Wal wal, size_t begin, size_t size) {
    std::ranges::fill(std::span(wal.rbegin()->second).subspan(begin, size), 0);
    RestartWith(std::move(wal));
  }
  void RestartWith(fuzz::SmallPair::Wal wal) {
    pair.PowerOff(Side::kA);
    pair.wal(Side::kA) = std::move(wal);
    spooled.clear();
    is_told = false;
    pair.Start(Side::kA);
    pair.RunFor(50ms);
  }
  Bytes& segment() { return pair.wal(Side::kA).rbegin()->second; }

  fuzz::SmallPair pair;
  uint32_t tag = 0;
  uint32_t tsn = 0;
  std::map<uint32_t, std::pair<size_t, size_t>> places;  // by TSN
  std::set<uint32_t> spooled;
  size_t spooled_sends = 0;
  Bytes checkpoint;
  bool is_told = false;
  std::vector<spool::Copy> copies;  // of every restart

 private:
  void Read(const spool::Copy& copy) {
    if (copy.mailboxes->Find("echo") == nullptr) return;
    copies.push_back(copy);
    const spool::Extract extract(copy, "echo");
    is_told |= extract.head().has_lost_some();
    if (extract.head().is_salvaged) checkpoint = extract.head().summary.checkpoint;
    for (uint32_t number = 1; number <= extract.blocks(); ++number) {
      const mailbox::SpoolBlock block = extract.Block(number);
      spooled_sends += block.sends.size();
      for (const mailbox::SpooledMessage& message : block.messages) {
        EXPECT_EQ(block.association.local_tag.value, tag);
        EXPECT_GT(copy.bytes(), 0U);
        spooled.insert(sctp::Wrap(message.tsns.first).value);
      }
    }
  }
};

}  // namespace hitless::node

#pragma once

#include "proxy/backends.h"
#include "proxy/listing.h"
#include "proxy/source_ports.h"

namespace hitless::proxy {

// The associations that are no peer's legs, and their events: checks, legs that came up when nobody wanted them any
// more or that are forgotten, and whatever an application of the pool's name has left in the mailbox. Under
// `hitless exec` that includes its open reads, which are in the table.
//
// What a backend says to a check or to an unwanted leg is for nobody. Every other message is listed.
class Strays {
 public:
  // Some servers end if an association is closed before they have accepted it.
  static constexpr Duration kClosedAfter = 3s;

  Strays(const Instant& now, const int64_t& time, Batch& batch, const Backends& backends,
         const SourcePorts& source_ports, Listing& listing)
      : now_(now), time_(time), batch_(batch), backends_(backends), source_ports_(source_ports), listing_(listing) {}

  void Load(const client::Entries& table);
  void OnUp(const client::Up& up);  // for each that may say something
  void CloseLater(Association association) { closings_.emplace_back(now_ + kClosedAfter, association); }
  void OnEvent(client::Event event) { events_.push_back(std::move(event)); }
  // Returns when it wants the next.
  Instant Step();
  bool is_empty() const { return events_.empty() && open_reads_.empty() && closings_.empty(); }
  bool has_any() const { return !is_empty() || !known_.empty(); }

 private:
  struct Known {
    Caller caller;
    bool is_for_nobody = false;
  };

  struct OpenRead {
    Association association = 0;
    Bytes key;
    mailbox::AsideItem item;
  };

  std::optional<mailbox::AsideItem> ItemIn(client::Event& event) const;

  const Instant& now_;
  const int64_t& time_;
  Batch& batch_;
  const Backends& backends_;
  const SourcePorts& source_ports_;
  Listing& listing_;
  absl::flat_hash_map<Association, Known> known_;
  std::deque<OpenRead> open_reads_;
  std::deque<client::Event> events_;
  std::deque<std::pair<Instant, Association>> closings_;
};

}  // namespace hitless::proxy

#pragma once

#include "spool/disposal.h"
#include "spool/exchange.h"
#include "spool/notices.h"
#include "spool/reading.h"
#include "spool/sealer.h"

namespace hitless::spool {

// One machine's part in keeping the pair's spools.
//
// A spool belongs to the pair, and not to the machine that wrote it. Every machine hands what it has to the primary,
// which hands everything to its follower. The application reads from the primary alone, and each machine keeps its
// copy until the log says that this has been read.
class Shelf {
 public:
  Shelf(Folder& folder, EventLog& log) : log_(log), collection_(folder, log), disposal_(collection_, log) {}

  void Execute(Order order);
  // Writes a little of some spool, so that readers need not wait for all of it.
  void Step();
  bool wants_step() const { return collection_.wants_step(); }
  Report TakeReport();
  std::optional<Excerpt> ExcerptOf(SpoolId id, uint32_t from);

 private:
  struct Reader {
    ConnectionId connection;
    uint32_t number = 0;
    Reading reading;
    bool has_begun = false;
  };
  // With the primary.
  enum class Conversation : uint8_t { kResting, kDue, kAwaitingReply };

  void On(const Keep& keep);
  void On(const View& view);
  void On(Released& released);
  void On(const ReleasesSaved&) { disposal_.OnSaved(); }
  void On(const Request& request);
  void On(const Call& call);
  void On(const Reply& reply);
  void On(const Inspect&);
  void On(const Discard& discard);
  void On(const GiveUp& order);

  // Each appends the answer.
  void Serve(const Request& request, const mailbox::frame::OpenSpool& open, Bytes& answer);
  void Serve(const Request& request, const mailbox::frame::ReadSpool& read, Bytes& answer);
  void Review();
  void PassOn(Spool& spool, SpoolDigest mark);
  bool ProposeWhatTheLogLacks();  // true if it lacks something that a spool passes on
  void NoteLateSpools();
  Sealer::HandedIn WhoHasHandedIn();

  exchange::Message Introduce() const;
  bool LeaveTrace(SpoolDigest edition, const std::optional<Lineage>& living);
  exchange::Message Answer(exchange::Message heard);
  void NoteCaller(const exchange::Message& heard, bool has_more);
  uint64_t Digest() const;
  void ReportSpools(Report& report) const;

  EventLog& log_;
  Collection collection_;
  Disposal disposal_;
  Fetcher fetcher_{collection_};
  Notices notices_{collection_, disposal_};
  Sealer sealer_{collection_, disposal_};
  View view_;
  std::optional<Lineage> releases_are_of_;
  std::map<std::string, Reader> readers_;  // by application
  std::set<SpoolDigest> operators_marks_;  // of removals and of machines that are given up, until the log has them
  std::set<SpoolId> announced_;            // as late
  // What callers have had that this shelf did not lack. That holds only while it has lost nothing since.
  std::vector<uint64_t> gathered_;      // their digests
  std::map<MachineId, int> handed_in_;  // for how many more inspections that counts
  uint64_t losses_ = 0;
  bool needs_review_ = false;  // The spools or the releases have changed.
  Conversation conversation_ = Conversation::kResting;
  std::optional<exchange::Message> next_call_;  // if it answers the last reply
  bool asked_ = false;                          // for a piece, in the last call
  std::pair<uint64_t, bool> told_;              // our digest at the last call, and whether some was in memory
  Report report_;
};

}  // namespace hitless::spool

#pragma once

#include <map>

#include "log/signposts.h"
#include "replication/wal_format.h"

namespace hitless::log {

// Gathers what the intact batches behind a segment's first flaw hold for the applications.
//
// No store can apply their facts, since it lacks the ones before. So this picks out the messages, sends, checkpoints,
// table entries and releases, and makes a copy of them that is fit only for the spool. It leaves something out only if
// a signpost proves that a replicated commit has consumed it.
class Salvage {
 public:
  // `before` is what the WAL held up to the flaw. It is empty if the flaw has taken the segment's header.
  explicit Salvage(const Replica& before);

  void Take(const replication::WalBatch& batch);

  // These are for the end. The first is for batches that may never have been synced, so that no commit in them counts.
  void KeepOnlyMessages();
  void DropConsumedFrom(Replica& before) const;
  // The earlier copy's table may be the one that is read.
  void UpdateTablesOf(Replica& before) const;
  // The copy has a mailbox for each of `applications`, so that each is told of the damage.
  std::unique_ptr<Replica> ToCopy(const std::set<std::string>& applications);

 private:
  using DeliveryNumber = mailbox::DeliveryNumber;

  // Where something entered its mailbox. A live fact does not tell the number.
  struct Entry {
    replication::Position batch;
    std::optional<DeliveryNumber> number;
  };
  struct Message {
    mailbox::Received received;
    std::optional<Entry> entry;  // nothing if its turn never came
  };
  struct FailedSend {
    sctp::Send send;
    Entry entry;
  };
  struct Association {
    std::string application;
    std::optional<sctp::AssociationInfo> info;
    std::map<sctp::Tsn, Message> messages;
    sctp::ReassemblyQueue held;
    std::deque<sctp::Send> sends;
    std::vector<FailedSend> failed_sends;
    Bytes checkpoint;
  };
  // The deliveries after the first number, and through the second, may have changed places.
  using Shuffle = std::pair<DeliveryNumber, DeliveryNumber>;
  struct Application {
    mailbox::Position position;  // only the owner, the last request and the checkpoint
    std::map<replication::Position, MailboxStanding> standings;
    DeliveryNumber fixed;  // No delivery up to here changes its number any more.
    std::vector<Shuffle> shuffles;
  };

  void On(const auto&) {}
  void On(const AssociationNamed& signpost);
  void On(const MailboxStanding& signpost);
  void On(const sctp::Founded& fact);
  void On(const sctp::Opened& fact) { Name(fact.image); }
  void On(const sctp::ImageRestated& fact) { Name(fact.image); }
  void On(const sctp::MessageReceived& fact) { Add({fact.id, fact.message, {fact.tsn, fact.tsn}}, Entry{batch_}); }
  void On(const sctp::ChunkHeld& fact) { associations_[fact.id].held.Hold(fact.tsn, fact.chunk); }
  void On(const sctp::ChunkRestated& fact) { associations_[fact.id].held.Hold(fact.tsn, fact.chunk); }
  void On(const sctp::MessageAssembled& fact) { Assemble(fact.id, fact.extent, Entry{batch_}); }
  void On(const sctp::SendQueued& fact) { associations_[fact.id].sends.push_back(fact.send); }
  void On(const sctp::SendRestated& fact) { associations_[fact.id].sends.push_front(fact.queued.send); }
  void On(const sctp::SendsAcknowledged& fact);
  void On(const sctp::Closed& fact);
  void On(const mailbox::PositionRestated& fact);
  void On(const mailbox::Claimed& fact) { applications_[fact.application].position.owner = fact.owner; }
  void On(const mailbox::Regrouped& fact) { applications_[fact.application].position.owner = {}; }
  void On(const mailbox::Requested& fact);
  void On(const mailbox::Committed& fact);
  void On(const mailbox::Overtaken& fact);
  void On(const mailbox::Returned& fact);
  void On(const mailbox::FedBack& fact);
  void On(const mailbox::Restated<mailbox::Received>& fact) { Add(fact.content, Entry{batch_, fact.number}); }
  void On(const mailbox::Restated<mailbox::SendFailed>& fact);
  void On(const mailbox::Restated<mailbox::Down>& fact) { On(AssociationNamed{fact.application, fact.content.info}); }
  void On(const mailbox::CheckpointRestated& fact) { associations_[fact.association].checkpoint = fact.checkpoint; }
  void On(const mailbox::TableChanged& fact) { table_facts_.emplace_back(fact); }
  void On(const mailbox::TableRestated& fact) { table_facts_.emplace_back(fact); }
  void On(const mailbox::SpoolReleased& fact) { std::ignore = releases_.Apply(fact); }
  void On(const mailbox::ReleasesSettled& fact) { std::ignore = releases_.Apply(fact); }
  void On(const mailbox::ReleasePartStored& fact) { std::ignore = releases_.Apply(fact); }
  void On(const mailbox::ReleasePieceRestated& fact) { std::ignore = releases_.Apply(fact); }
  void On(const SnapshotEnded& fact) { On(fact.releases); }
  void On(const ReleasesRestated& fact) { On(fact.releases); }
  void On(const mailbox::ReleasesImage& image);

  void Name(const sctp::Image& image);
  void Add(const mailbox::Received& received, std::optional<Entry> entry);
  void Assemble(AssociationId id, sctp::Extent extent, std::optional<Entry> entry);
  void AssembleStranded(AssociationId id);
  DeliveryNumber ConsumedBy(const Application& application) const;
  static bool IsWithin(const Application& application, const Entry& entry, DeliveryNumber through);
  void Deposit(AssociationId id, Association& association, DeliveryNumber consumed, mailbox::Store& store);

  sctp::Founded founded_;
  std::map<AssociationId, Association> associations_;
  std::map<std::string, Application> applications_;
  std::vector<mailbox::Fact> table_facts_;
  mailbox::Releases releases_;
  replication::Position batch_;                 // that is being read
  replication::Position after_gap_;             // the batch that follows the latest gap
  std::vector<replication::Position> commits_;  // the batch of each
  replication::Position replicated_before_;     // Every follower had the commits before this batch.
};

}  // namespace hitless::log

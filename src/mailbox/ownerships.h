#pragma once

#include "mailbox/crashes.h"
#include "mailbox/table_preloads.h"

namespace hitless::mailbox {

// Why an ownership ends.
enum class Ending : uint8_t {
  kAsked,   // The instance has yielded, the workers change, or the operator has said so.
  kFailed,  // It has fallen silent or got stuck, which counts against its messages.
};

// Begins and ends ownerships of mailboxes and of seats, in one term. SeatPlanner decides when.
class Ownerships {
 public:
  Ownerships(const Service& service, uint32_t term, const sctp::Config& config, Connections& connections,
             Outbox& outbox, const Succession& succession, Crashes& crashes, TablePreloads& preloads, EventLog& log,
             Counters& counters);

  void Admit(Connection& connection, frame::Attach attach);  // as the sole owner
  void BeforeOwnerChanges(const std::string& application);
  void Begin(Connection& connection, const frame::Attach& attach, Share share, std::optional<InstanceId> predecessor);
  void Depose(Connection& connection, Ending ending, bool until_it_receives = false);
  void DeposeWorker(const std::string& application, WorkerId worker, Ending ending);
  void TellOfDeposition(Connection& connection, InstanceId instance);  // to one that asks to resume
  static void Detach(Connection& connection);

  // Gives the mailbox to a twin that is waiting, or returns why not.
  std::optional<std::string> HandOver(Instant now, const std::string& application);
  // Those whose library is alive, and whose application consumes nothing.
  void ReplaceStuck(Instant now);

  OwnerSigns SignsOf(const std::string& application, InstanceId owner) const;
  // A WAL may have forgotten offering what the mailbox held when the term began. Otherwise it is zero.
  DeliveryNumber MaybeOfferedThrough(const std::string& application) const;

 private:
  bool Replace(Instant now, Connection& stuck, Ending ending);

  Service service_;
  uint32_t term_;
  const sctp::Config& config_;
  Connections& connections_;
  Outbox& outbox_;
  const Succession& succession_;
  Crashes& crashes_;
  TablePreloads& preloads_;
  EventLog& log_;
  Counters& counters_;
  SendMemory send_memory_;
  std::map<std::string, DeliveryNumber> maybe_offered_;
};

}  // namespace hitless::mailbox

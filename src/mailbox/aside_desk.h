#pragma once

#include "base/event_log.h"
#include "mailbox/aside_queue.h"
#include "mailbox/connections.h"
#include "mailbox/retained_reads.h"
#include "mailbox/succession.h"

namespace hitless::mailbox {

// Keeps each application's set-aside messages, and the reads that programs under `hitless exec` have retained. It lives
// for one term.
class AsideDesk {
 public:
  AsideDesk(const Service& service, const sctp::Config& config, const Connections& connections,
            const Succession& succession, EventLog& log)
      : service_(service), config_(config), connections_(connections), succession_(succession), log_(log) {}

  // Both are null for the name of such a mailbox itself.
  AsideQueue* AsideOf(const std::string& application);
  RetainedReads* RetainedOf(const std::string& application);
  static size_t MostAsideBytes(const sctp::Config& config) { return config.receive_memory / 8; }
  bool SetAside(const std::string& application, std::span<const AsideItem> items, InstanceId parked_by = {});
  // Carries out an instance's sound request, and returns whether there was room for all of it.
  bool Change(const Connection& connection, const AsideChange& change);
  void SweepRetained(Instant now);

 private:
  size_t MostParkedBytes() const;
  void Retain(const Connection& connection, const Retention& change);
  bool HasLetGo(uint32_t former_owner) const;

  Service service_;
  const sctp::Config& config_;
  const Connections& connections_;
  const Succession& succession_;
  EventLog& log_;
  std::map<std::string, AsideQueue> aside_queues_;       // each is made when it is first needed
  std::map<std::string, RetainedReads> retained_reads_;  // likewise
  size_t retaining_applications_ = 0;
  Instant warned_of_retained_at_ = kLongAgo;
};

}  // namespace hitless::mailbox

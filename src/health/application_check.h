#pragma once

#include "health/audience.h"
#include "health/context.h"
#include "mailbox/server.h"

namespace hitless::health {

// The check `application`: whether each machine hears every application that the other does. It also tells the
// server which applications neither hears.
class ApplicationCheck {
 public:
  ApplicationCheck(const Context& context, mailbox::Server& server) : context_(context), server_(server) {}

  // While input lies unread, an application's silence means nothing.
  void Step(const mailbox::Store& mailboxes, bool reads_input);
  void Distrust(Side side) { audiences_[Index(side)].Distrust(); }

  const pair::HeardApplications& heard() const { return told_; }
  // For however short a time.
  const pair::ApplicationSet& heard_by_standby_alone() const { return heard_by_standby_alone_; }
  const pair::ApplicationSet& missed_by(Side side) const { return audiences_[Index(side)].missed(); }
  pair::Finding FindingOf(Side side) const;

 private:
  void RenewRoster(const mailbox::Store& mailboxes);
  void CountAbsences(const std::optional<pair::ApplicationSet>& mates, bool is_shared, bool reads_input);

  const Context& context_;
  mailbox::Server& server_;
  std::set<std::string> known_;
  pair::Roster roster_;  // of those
  AwakeTime counted_at_ = context_.watch.awake();
  AwakeTime renewed_at_ = kLongAgoAwake;
  uint64_t shared_roster_ = 0;  // its digest, while the mate has the same
  std::set<std::string> names_;
  pair::HeardApplications told_;
  pair::ApplicationSet heard_by_standby_alone_;
  std::array<Audience, 2> audiences_{Audience(context_.watch), Audience(context_.watch)};  // by Side
};

}  // namespace hitless::health

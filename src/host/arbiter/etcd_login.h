#pragma once

#include <absl/status/status.h>

#include <functional>
#include <map>
#include <set>
#include <string>

#include "host/arbiter/http_loop.h"

namespace hitless::host::arbiter {

// The token that all of a client's requests share, since one member honours what another gave.
//
// A login costs etcd as much as fifty requests, and whatever voids one token voids those of the whole fleet. etcd also
// finishes a login whose caller has left. So a client logs in only at a member that has just answered it, holds back
// at random while that member is slow, waits long for the answer, and pauses ever longer while logins do not help.
// It lives on the HttpLoop's thread.
class EtcdLogin {
 public:
  using Done = std::function<void(absl::Status)>;

  EtcdLogin(const Config& config, HttpLoop& loop) : user_(config.user), password_(config.password), loop_(loop) {}

  bool has_user() const { return !user_.empty(); }
  const std::string& token() const { return token_; }  // empty until etcd asks for one
  Instant accepted_at() const { return accepted_at_; }
  void OnAccepted();  // by any member

  // The member at `url` does not take the token, and needed `answered_in` for a request that costs it nothing.
  // `done` is called within kGiveUpAfter, with success if there is a new token by then. The login goes on regardless.
  void Renew(const std::string& url, Duration answered_in, Done done);

 private:
  void Plan(const std::string& url, Duration answered_in);
  void Begin(const std::string& url);
  void OnEnded(const absl::Status& status, Duration took);

  const std::string user_;
  const std::string password_;
  HttpLoop& loop_;
  std::string token_;
  Instant accepted_at_ = kLongAgo;
  Instant planned_at_ = kNever;
  Instant not_before_ = kLongAgo;
  Duration pause_{};                  // It doubles with each login, until a token is accepted.
  std::set<std::string> under_way_;   // at these members
  absl::Status failure_;              // of the latest login
  std::map<uint64_t, Done> waiting_;  // in the order of their coming
  uint64_t last_waiter_ = 0;
};

}  // namespace hitless::host::arbiter

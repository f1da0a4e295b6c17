#pragma once

#include <map>
#include <set>

#include "base/event_log.h"
#include "mailbox/protocol.h"
#include "mailbox/service.h"
#include "sctp/state/facts.h"

namespace hitless::mailbox {

// The applications that say, in one term, that this primary is stale: they have seen more of its lineage than it
// holds, or the end of it.
//
// An application may be lying. Its word ends the lineage only if a voucher bears it out, or if no application is left
// that it could wrong. Otherwise it ends only that application's associations.
class Disputes {
 public:
  Disputes(const Service& service, EventLog& log) : service_(service), log_(log) {}

  void OnLaterState(const std::string& application, const frame::Attach& attach);
  // A seal of any of the pair's `keys` is accepted.
  void OnLineageEnded(const std::string& application, const frame::LineageVoucher& successor,
                      std::span<const sctp::Secret> keys, const std::string& pair);
  // `disputing` are the applications with an open connection on which they have said so.
  void BelieveIfUnanimous(const std::set<std::string>& disputing, const std::set<std::string>& configured);
  // Returns whether more are left to end.
  bool EndAssociations();

  bool empty() const { return disputers_.empty(); }
  bool is_believed() const { return is_believed_; }
  // The first epoch of the latest lineage of this cluster that a voucher has shown; zero if none has.
  Epoch later_lineage_began() const { return later_lineage_began_; }

 private:
  bool Proves(const frame::Attach& attach, const std::string& application) const;
  void Add(const std::string& application, std::string_view what, bool proven);

  const Service& service_;
  EventLog& log_;
  // With how far the walk that ends their associations has got.
  std::map<std::string, std::optional<AssociationId>> disputers_;
  bool is_believed_ = false;
  Epoch later_lineage_began_;
};

}  // namespace hitless::mailbox

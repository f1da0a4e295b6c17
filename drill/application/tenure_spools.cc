// How a tenure outlasts a lineage, and reads what is left of one.
#include "application/entries.h"
#include "application/tenure.h"

namespace hitless::drill {

bool Tenure::GoesOnWith(const client::Resumed& resumed) {
  if (!std::exchange(between_lineages_, false) || !resumed.fresh) return false;
  for (const client::Up& up : resumed.associations) directory_.Open(up);
  uncommitted_ = true;
  held_until_ns_ = NowNs();
  return true;
}

void Tenure::OnLost(int64_t now_ns) {
  if (share_)
    throw std::runtime_error("the gateway has lost its state, and the drill cannot follow workers through that");
  record_.Add(now_ns, {.association = peer::kEveryAssociation, .kind = kStateLost});
  Renumber(now_ns);
  between_lineages_ = true;
  spool_.reset();
}

void Tenure::OnSpooled(const client::Spooled& spooled, int64_t now_ns) {
  NoteCheckpoint(spooled.checkpoint, kSpooled, now_ns);
  record_.Flush();
  if (names_) names_->Inherit();
  held_until_ns_ = NowNs();
  spool_ = Spool{.late = spooled.late};
}

// Each batch is released once the commit that covers it is confirmed.
void Tenure::ReadSpool(int64_t now_ns) {
  using client::Status;
  constexpr size_t kBatch = 4096;
  if (spool_->covered_by > confirmed_) return;
  if (std::exchange(spool_->covered_by, 0) != 0) client_.ReleaseSpool({});

  std::vector<client::Event> events;
  const Status status = client_.ReadSpool(events, {}, kBatch);
  if (status == Status::kTimedOut) return;
  if (status != Status::kOk) {
    if (status == Status::kEndOfSpool || status == Status::kSpoolDamaged) client_.ReleaseSpool({});
    return spool_.reset();
  }
  for (const client::Event& event : events) {
    if (const auto* up = event.As<client::Up>()) {
      if (!up->peer_addresses.empty()) directory_.Learn(*up);
    } else if (const auto* message = event.As<client::Message>()) {
      const uint8_t flags = (event.maybe_seen ? kMaybeSeen : 0) | (spool_->late ? kFromLateSpool : 0);
      if (IsNew(message->name)) OnMessage(*message, flags, now_ns);
    } else if (const auto* failed = event.As<client::SendFailed>()) {
      if (IsNew(Names::OfNotice(*failed))) OnSendFailed(*failed, now_ns);
    }
  }
  uncommitted_ = true;
  spool_->covered_by = checkpoint_.commit + 1;
}

bool Tenure::IsNew(const client::MessageName& name) { return !names_ || names_->Add(name, checkpoint_.commit + 1); }

}  // namespace hitless::drill

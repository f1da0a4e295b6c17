#include "sidecar/diameter_answers.h"

#include "sidecar/context.h"

namespace hitless::exec {
namespace {

// A successor that has forwarded nothing for so long may have answered the request itself.
constexpr Duration kForwardsWithin = 1s;

// Goes through what the program has yet to be given of one association.
class AnswerSearch {
 public:
  void Add(const Forwards& forwards, const Association& association, std::optional<ByteView> message) {
    ++seen_;
    if (!message || !association.carries_diameter) return;
    if (!IsAnswer(*message)) {
      has_request_ |= IsRepeatableRequest(Protocol::kDiameter, *message);
    } else if (has_request_ && forwards.CanLeave(association.up.association, *message)) {
      ++left_;
    } else {
      due_ = seen_;
      left_ = 0;
    }
  }
  bool TakeOneIfDue() { return due_ != 0 && due_-- != 0; }

  size_t seen() const { return seen_; }
  size_t due() const { return due_; }
  size_t left() const { return left_; }

 private:
  size_t seen_ = 0;
  size_t due_ = 0;  // the first so many
  size_t left_ = 0;
  bool has_request_ = false;
};

using AnswerSearches = std::map<const Association*, AnswerSearch>;

AnswerSearches SearchPipe(const Forwards& forwards, const Pipe& pipe) {
  AnswerSearches searches;
  for (size_t i = pipe.written(); i < pipe.records().size(); ++i) {
    const Record& record = pipe.records()[i];
    if (!record.association) continue;
    searches[record.association.get()].Add(
        forwards, *record.association, record.is_message() ? std::optional<ByteView>(record.payload) : std::nullopt);
  }
  return searches;
}

}  // namespace

size_t DiameterAnswers::Pass() {
  size_t left = 0;
  for (Socket& socket : context_.sockets.all()) {
    if (!socket.pipe.TakeBackBacklog([&] { context_.inflow.CollectReads(socket); }) || socket.discards) continue;
    AnswerSearches searches = SearchPipe(context_.forwards, socket.pipe);
    for (const auto& [id, association] : std::map(socket.associations)) {
      if (association->is_replaying()) continue;
      AnswerSearch& search = searches[association.get()];
      const size_t in_pipe = search.seen();
      for (const client::Event& event : association->waiting) {
        const auto* const message = event.As<client::Message>();
        search.Add(context_.forwards, *association, message ? std::optional<ByteView>(message->payload) : std::nullopt);
      }
      left += search.left();
      if (search.due() > in_pipe) context_.inflow.Pump(*association, /*at_once=*/true, search.due() - in_pipe);
    }
    searches = SearchPipe(context_.forwards, socket.pipe);
    const size_t due =
        socket.pipe.MoveAhead([&](const Record& record) { return searches[record.association.get()].TakeOneIfDue(); });
    if (due != 0 && context_.sockets.Feed(socket, due, /*takes_suspects=*/true) != 0) context_.commits.OnStir();
  }
  return left;
}

void DiameterAnswers::HandOver() {
  for (auto& [link, forwarded] : context_.forwards.ForSuccessor()) {
    const AssociationRef association = context_.associations.Find(link);
    if (!association) continue;
    association->transcript.SetForwarded(std::move(forwarded));
    association->dues.transcript_changed = true;
    context_.uplink->Note(*association);
  }
}

// The list leaves the checkpoint before any of its answers is consumed, so no later program waits for one in vain.
void DiameterAnswers::Inherit(Association& association) {
  const std::vector<Forwarded> forwarded = association.transcript.TakeForwarded();
  if (forwarded.empty()) return;
  context_.forwards.Inherit(association.up.association, forwarded);
  association.dues.transcript_changed = true;
}

bool DiameterAnswers::Admits(Association& association, const client::Event& event) {
  if (context_.forwards.inherited() == 0 || association.lost || !IsAnswer(event)) return true;
  if (!context_.forwards.IsEarly(association.up.association, event.As<client::Message>()->payload)) return true;
  waiting_.insert(association.shared_from_this());
  give_up_at_ = std::min(give_up_at_, context_.now + kForwardsWithin);
  return false;
}

bool DiameterAnswers::OnRequestWritten(const Association& association, ByteView request) {
  // What it forwards may have been read from a socket that we have not looked at since.
  if (!context_.forwards.HasRead(request)) context_.inflow.CollectReads();
  const size_t before = context_.forwards.inherited();
  const bool is_new = context_.forwards.OnRequestWritten(association.up.association, request);
  has_news_ |= context_.forwards.inherited() != before;
  return is_new;
}

void DiameterAnswers::Turn() {
  if (!has_news_ && context_.now < give_up_at_) return;
  if (!std::exchange(has_news_, false)) context_.forwards.GiveUpInherited();
  give_up_at_ = kNever;
  for (const AssociationRef& association : std::exchange(waiting_, {})) context_.inflow.Pump(*association);
}

}  // namespace hitless::exec

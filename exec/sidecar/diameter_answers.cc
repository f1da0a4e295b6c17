#include "sidecar/diameter_answers.h"

#include "sidecar/context.h"

namespace hitless::exec {
namespace {

// A successor that has forwarded nothing for so long may have answered the request itself.
constexpr Duration kForwardsWithin = 1s;

// Whether a successor could take this answer.
bool CanLeave(Context& context, const Association& association, ByteView answer) {
  const OpenReads::Read* const request =
      context.receipts.open().Find(context.forwards.ReadAnsweredBy(association.up.association, answer));
  return request && request->may_repeat && request->forward;
}

// Goes through what the program has yet to be given of one association.
class AnswerSearch {
 public:
  void Add(Context& context, const Association& association, std::optional<ByteView> message) {
    ++seen_;
    if (!message || !association.carries_diameter) return;
    if (!IsAnswer(*message)) {
      has_request_ |= IsRepeatableRequest(Protocol::kDiameter, *message);
    } else if (has_request_ && CanLeave(context, association, *message)) {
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

AnswerSearches SearchPipe(Context& context, const Pipe& pipe) {
  AnswerSearches searches;
  for (size_t i = pipe.written(); i < pipe.records().size(); ++i) {
    const Record& record = pipe.records()[i];
    if (!record.association) continue;
    searches[record.association.get()].Add(
        context, *record.association, record.is_message() ? std::optional<ByteView>(record.payload) : std::nullopt);
  }
  return searches;
}

}  // namespace

size_t DiameterAnswers::Pass() {
  size_t left = 0;
  for (Socket& socket : context_.sockets.all()) {
    if (!socket.pipe.TakeBackBacklog([&] { context_.inflow.CollectReads(socket); }) || socket.discards) continue;
    AnswerSearches searches = SearchPipe(context_, socket.pipe);
    for (const auto& [id, association] : std::map(socket.associations)) {
      if (association->is_replaying()) continue;
      AnswerSearch& search = searches[association.get()];
      const size_t in_pipe = search.seen();
      for (const client::Event& event : association->waiting) {
        const auto* const message = event.As<client::Message>();
        search.Add(context_, *association, message ? std::optional<ByteView>(message->payload) : std::nullopt);
      }
      left += search.left();
      if (search.due() > in_pipe) context_.inflow.Pump(*association, /*at_once=*/true, search.due() - in_pipe);
    }
    searches = SearchPipe(context_, socket.pipe);
    const size_t due =
        socket.pipe.MoveAhead([&](const Record& record) { return searches[record.association.get()].TakeOneIfDue(); });
    if (due != 0 && context_.sockets.Feed(socket, due, /*takes_suspects=*/true) != 0) context_.commits.OnStir();
  }
  return left;
}

// The list leaves the checkpoint before any of its answers is consumed, so no later program waits for one in vain.
void DiameterAnswers::Inherit(Association& association) {
  if (association.inherited && association.transcript.protocol() == Protocol::kDiameter &&
      association.transcript.opens_session())
    association.own_requests.emplace(/*keeps_state=*/context_.settings.on_succession == OnSuccession::kKeep);
  const std::vector<Forwarded> forwarded = association.transcript.TakeForwarded();
  if (forwarded.empty()) return;
  for (const auto& [identity, hop_by_hop] : forwarded)
    context_.forwards.Inherit(/*read=*/0, {association.up.association, hop_by_hop, identity});
  association.dues.transcript_changed = true;
}

// An answer that goes to another link waits for the earlier reads of its own, or it could be finished and unconsumed.
bool DiameterAnswers::Admits(Association& association, const client::Event& event) {
  if (association.lost || !IsAnswer(event)) return true;
  const client::Association link = association.up.association;
  const ByteView answer = event.As<client::Message>()->payload;
  if (const auto place = context_.forwards.Readdress(link, answer))
    return place->second.link == link || event.sequence == 0 || association.records == 0;
  if (!context_.forwards.IsEarly(link, answer)) return true;
  waiting_.insert(association.shared_from_this());
  give_up_at_ = std::min(give_up_at_, context_.now + kForwardsWithin);
  return false;
}

bool DiameterAnswers::OnRequestWritten(Association& association, Write& request) {
  if (request.forwards != 0) return true;  // It had been withheld.
  if (association.own_requests) association.own_requests->OnWritten(request.payload);
  // What it forwards may have been read from a socket that we have not looked at since.
  if (!context_.forwards.HasRead(request.payload)) context_.inflow.CollectReads();
  const auto can_answer = [&](client::Association link) {
    const AssociationRef server = context_.associations.Find(link);
    return server && server->socket;
  };
  const size_t before = context_.forwards.inherited();
  const auto [read, sent_on] =
      context_.forwards.OnRequestWritten(association.up.association, request.payload, can_answer);
  has_news_ |= context_.forwards.inherited() != before;
  request.forwards = read;
  if (sent_on == 0) {
    context_.receipts.open().ForgetForward(read);
    return true;
  }
  if (sent_on != association.up.association) withheld_[read] = std::move(request);
  return false;
}

bool DiameterAnswers::Readdress(Association& association, uint64_t sequence, client::Message& answer) {
  const auto place = context_.forwards.Readdress(association.up.association, answer.payload);
  if (!place) return IsOwn(association, sequence, answer);
  const auto& [read, hop] = *place;
  SetHopByHop(answer.payload, hop.hop_by_hop);
  if (hop.link == association.up.association) return IsOwn(association, sequence, answer);
  withheld_.erase(read);
  OpenReads& open = context_.receipts.open();
  // A program that has lost the link of its choice has failed over by itself, and awaits another answer.
  if (const AssociationRef chosen = context_.associations.Find(hop.link); !chosen || !chosen->socket || chosen->down) {
    ++context_.counters.answers_superseded;
    if (sequence == 0) open.Drop(open.FindUnread(answer.name));
    open.ForgetForward(read);
    context_.inflow.Skip(association, sequence);
    return false;
  }
  if (sequence != 0)
    context_.inflow.Skip(association, sequence, context_.receipts.KeepAnswer(association, answer, read));
  answer.association = hop.link;
  context_.inflow.OnEvent(hop.link, {std::move(answer)});
  return false;
}

// If not, its event is skipped.
bool DiameterAnswers::IsOwn(Association& association, uint64_t sequence, const client::Message& answer) {
  const bool is_given = association.own_requests && association.socket;
  if (!is_given || !association.own_requests->OnArriving(answer.payload, answer.name.tsn).is_anothers) return true;
  ++context_.counters.answers_superseded;
  if (!IsHeartbeat(Protocol::kDiameter, answer.payload)) context_.receipts.KeepCopy(association, answer);
  if (sequence == 0) context_.receipts.open().Drop(context_.receipts.open().FindUnread(answer.name));
  context_.inflow.Skip(association, sequence);
  return false;
}

// RFC 6733, 5.5.4.
void DiameterAnswers::OnLinkEnded(const Association& association) {
  for (const auto& [read, link] : context_.forwards.OnLinkEnded(association.up.association)) {
    auto request = withheld_.extract(read);
    const AssociationRef chosen = context_.associations.Find(link);
    if (!request || !chosen || !chosen->socket || chosen->is_ending() || context_.succession.is_over()) continue;
    MarkAsRepeated(request.mapped().payload);
    request.mapped().step = ++context_.commons.steps;
    context_.outflow.OnWrite(*chosen->socket, *chosen, std::move(request.mapped()));
  }
}

void DiameterAnswers::Forget(OpenReads::Id read) {
  const size_t before = context_.forwards.inherited();
  context_.forwards.Forget(read);
  has_news_ |= context_.forwards.inherited() != before;
  withheld_.erase(read);
}

// A forward leaves the table before its answer is consumed in vain, so no later program waits for that.
void DiameterAnswers::Turn() {
  if (!has_news_ && context_.now < give_up_at_) return;
  if (!std::exchange(has_news_, false)) {
    for (const OpenReads::Id read : context_.forwards.GiveUpInherited()) context_.receipts.open().ForgetForward(read);
  }
  give_up_at_ = kNever;
  for (const AssociationRef& association : std::exchange(waiting_, {})) context_.inflow.Pump(*association);
}

}  // namespace hitless::exec

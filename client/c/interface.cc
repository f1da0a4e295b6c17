#include <bit>
#include <cstddef>
#include <cstdio>
#include <sstream>

#include "c/events.h"
#include "core/request_checks.h"
#include "hitless/client.h"

using namespace hitless::client;

struct hitless_client {
  std::unique_ptr<Client> client;
  std::vector<Event> events;
  FlatEvents flat;
};

namespace {

static_assert(static_cast<int>(Mistake::kGatewayTooOld) == HITLESS_GATEWAY_TOO_OLD);
static_assert(static_cast<int>(Status::kTimedOut) == HITLESS_TIMED_OUT);
static_assert(static_cast<int>(Status::kStateLost) == HITLESS_STATE_LOST);
static_assert(static_cast<int>(Status::kTableFull) == HITLESS_TABLE_FULL);

std::chrono::nanoseconds ToTimeout(int milliseconds) {
  return milliseconds < 0 ? kForever : std::chrono::milliseconds(milliseconds);
}

std::span<const uint8_t> ToBytes(const void* data, size_t size) { return {static_cast<const uint8_t*>(data), size}; }

Outgoing ToOutgoing(const hitless_message& message) {
  return {message.association,    ToBytes(message.payload, message.size),
          message.stream,         message.payload_protocol,
          message.unordered != 0, message.context};
}

std::vector<Outgoing> ToOutgoing(const hitless_message* sends, size_t count) {
  std::vector<Outgoing> outgoing;
  for (const hitless_message& message : std::span(sends, count)) outgoing.push_back(ToOutgoing(message));
  return outgoing;
}

std::optional<std::span<const uint8_t>> ToCheckpoint(const void* data, size_t size) {
  return data ? std::optional(ToBytes(data, size)) : std::nullopt;
}

std::vector<Progress> ToProgress(const hitless_progress* progress, size_t count) {
  std::vector<Progress> entries;
  for (const hitless_progress& each : std::span(progress, count)) {
    entries.push_back({each.association, each.through, ToCheckpoint(each.checkpoint, each.checkpoint_size)});
  }
  return entries;
}

Entries ToEntries(hitless_entries entries) {
  const std::span<const uint8_t> packed = ToBytes(entries.packed, entries.size);
  return Entries({packed.begin(), packed.end()});
}

Options ToOptions(const hitless_options& given) {
  const auto text = [](const char* string) { return std::string(string ? string : ""); };
  Options options{.application = text(given.application),
                  .key_file = text(given.key_file),
                  .certificate_file = text(given.certificate_file),
                  .private_key_file = text(given.private_key_file),
                  .authority_file = text(given.authority_file),
                  .auto_commit = (given.flags & HITLESS_MANUAL_COMMIT) == 0,
                  .per_association = (given.flags & HITLESS_PER_ASSOCIATION) != 0,
                  .worker = (given.flags & HITLESS_WORKER) != 0,
                  .report_acceptance = (given.flags & HITLESS_REPORT_ACCEPTANCE) != 0};
  options.pair = text(given.pair);
  for (size_t i = 0; i < given.endpoint_count; ++i) options.endpoints.push_back(text(given.endpoints[i]));
  if (given.receive_buffer != 0) options.receive_buffer = given.receive_buffer;
  if (given.silence_timeout_ms != 0) options.silence_timeout = std::chrono::milliseconds(given.silence_timeout_ms);
  return options;
}

Tuning ToTuning(const hitless_tuning* tuning) { return tuning ? std::bit_cast<Tuning>(*tuning) : Tuning{}; }

thread_local Association last_full = 0;
thread_local Result last_refusal;

hitless_status Report(Result result, uint64_t* ticket) {
  const auto status = static_cast<hitless_status>(result.status);
  last_full = result.full;
  if (ticket) *ticket = result.ticket;
  if (!result) last_refusal = std::move(result);
  return status;
}

hitless_status Report(Status status) {
  if (status != Status::kOk) last_refusal = {status};
  return static_cast<hitless_status>(status);
}

}  // namespace

hitless_client* hitless_open(const hitless_options* options, char* error, size_t error_size) {
  std::string reason = "hitless_options.size is not one that this library knows; build the program against its header";
  if (options->size == sizeof *options) {
    if (auto client = Client::Open(ToOptions(*options), reason)) return new hitless_client{std::move(client)};
  }
  std::snprintf(error, error_size, "%s", reason.c_str());
  return nullptr;
}

void hitless_close(hitless_client* client) { delete client; }

size_t hitless_receive(hitless_client* client, size_t limit, int timeout_ms) {
  client->client->Receive(client->events, ToTimeout(timeout_ms), limit);
  client->flat.Assign(client->events);
  return client->events.size();
}

const hitless_event* hitless_event_at(const hitless_client* client, size_t index) { return client->flat.at(index); }

int hitless_descriptor(const hitless_client* client) { return client->client->descriptor(); }

hitless_status hitless_send(hitless_client* client, const hitless_message* message, int timeout_ms, uint64_t* ticket) {
  return hitless_send_within(client, hitless_ownership(client), message, timeout_ms, ticket);
}

uint64_t hitless_ownership(hitless_client* client) { return client->client->ownership(); }

hitless_status hitless_send_within(hitless_client* client, uint64_t ownership, const hitless_message* message,
                                   int timeout_ms, uint64_t* ticket) {
  return Report(client->client->SendWithin(ownership, ToOutgoing(*message), ToTimeout(timeout_ms)), ticket);
}

hitless_status hitless_commit(hitless_client* client, const hitless_message* sends, size_t send_count,
                              const void* checkpoint, size_t checkpoint_size, int timeout_ms, uint64_t* ticket) {
  return hitless_commit_changes(client, sends, send_count, checkpoint, checkpoint_size, {}, timeout_ms, ticket);
}

hitless_status hitless_commit_progress(hitless_client* client, const hitless_progress* progress, size_t progress_count,
                                       const hitless_message* sends, size_t send_count, const void* checkpoint,
                                       size_t checkpoint_size, int timeout_ms, uint64_t* ticket) {
  return hitless_commit_progress_changes(client, progress, progress_count, sends, send_count, checkpoint,
                                         checkpoint_size, {}, timeout_ms, ticket);
}

hitless_status hitless_commit_changes(hitless_client* client, const hitless_message* sends, size_t send_count,
                                      const void* checkpoint, size_t checkpoint_size, hitless_entries changes,
                                      int timeout_ms, uint64_t* ticket) {
  return hitless_commit_within(client, hitless_ownership(client), sends, send_count, checkpoint, checkpoint_size,
                               changes, timeout_ms, ticket);
}

hitless_status hitless_commit_within(hitless_client* client, uint64_t ownership, const hitless_message* sends,
                                     size_t send_count, const void* checkpoint, size_t checkpoint_size,
                                     hitless_entries changes, int timeout_ms, uint64_t* ticket) {
  return Report(
      client->client->CommitWithin(ownership, ToOutgoing(sends, send_count), ToCheckpoint(checkpoint, checkpoint_size),
                                   ToTimeout(timeout_ms), ToEntries(changes)),
      ticket);
}

hitless_status hitless_commit_progress_changes(hitless_client* client, const hitless_progress* progress,
                                               size_t progress_count, const hitless_message* sends, size_t send_count,
                                               const void* checkpoint, size_t checkpoint_size, hitless_entries changes,
                                               int timeout_ms, uint64_t* ticket) {
  return hitless_commit_progress_within(client, hitless_ownership(client), progress, progress_count, sends, send_count,
                                        checkpoint, checkpoint_size, changes, timeout_ms, ticket);
}

hitless_status hitless_commit_progress_within(hitless_client* client, uint64_t ownership,
                                              const hitless_progress* progress, size_t progress_count,
                                              const hitless_message* sends, size_t send_count, const void* checkpoint,
                                              size_t checkpoint_size, hitless_entries changes, int timeout_ms,
                                              uint64_t* ticket) {
  return Report(client->client->CommitProgressWithin(
                    ownership, ToProgress(progress, progress_count), ToOutgoing(sends, send_count),
                    ToCheckpoint(checkpoint, checkpoint_size), ToTimeout(timeout_ms), ToEntries(changes)),
                ticket);
}

size_t hitless_pack_entry(void* to, size_t room, const hitless_entry* entry) {
  const hitless::mailbox::TableEntry packable = ToTableEntry(
      {entry->association, ToBytes(entry->key, entry->key_size), ToCheckpoint(entry->value, entry->value_size)});
  if (packable.packed_size() <= room) packable.PackAt(static_cast<uint8_t*>(to));
  return packable.packed_size();
}

int hitless_take_entry(hitless_entries* entries, hitless_entry* entry) {
  std::span<const uint8_t> rest = ToBytes(entries->packed, entries->size);
  const auto first = hitless::mailbox::TakeEntry(rest);
  if (!first) return 0;
  *entries = {rest.data(), rest.size()};
  const std::span<const uint8_t> value = first->value.value_or(std::span<const uint8_t>());
  *entry = {first->association.value, first->key.data(), first->key.size(), value.data(), value.size()};
  return 1;
}

uint64_t hitless_full_association(void) { return last_full; }

const hitless_error* hitless_last_error(void) {
  thread_local hitless_error error;
  const Result& last = last_refusal;
  error = {last.reason.empty() ? Describe(last.status) : last.reason.c_str(),
           static_cast<hitless_mistake>(last.mistake), last.send ? static_cast<ptrdiff_t>(*last.send) : -1,
           last.stalled_ms};
  return &error;
}

hitless_status hitless_shutdown(hitless_client* client, uint64_t association, uint64_t* ticket) {
  return Report(client->client->Shutdown(association), ticket);
}

hitless_status hitless_abort(hitless_client* client, uint64_t association, uint64_t* ticket) {
  return Report(client->client->Abort(association), ticket);
}

hitless_status hitless_listen(hitless_client* client, uint16_t port, uint64_t context, const hitless_tuning* tuning,
                              uint64_t* ticket) {
  return Report(client->client->Listen(port, context, ToTuning(tuning)), ticket);
}

hitless_status hitless_stop_listening(hitless_client* client, uint16_t port, uint64_t* ticket) {
  return Report(client->client->StopListening(port), ticket);
}

hitless_status hitless_connect(hitless_client* client, const char* addresses, uint16_t port, uint64_t context,
                               uint16_t local_port, const hitless_tuning* tuning, uint64_t* ticket) {
  Peer peer{.port = port};
  std::istringstream words(addresses);
  for (std::string word; words >> word;) peer.addresses.push_back(word);
  return Report(client->client->Connect(peer, context, local_port, ToTuning(tuning)), ticket);
}

hitless_status hitless_hold_dial(hitless_client* client, const char* address, uint16_t port, int held, uint64_t context,
                                 uint64_t* ticket) {
  return Report(client->client->HoldDial(address, port, held != 0, context), ticket);
}

hitless_status hitless_inspect(hitless_client* client, uint64_t association, int timeout_ms,
                               const hitless_figures** figures) {
  thread_local Figures found;
  thread_local std::vector<hitless_path> paths;
  thread_local hitless_figures flat;
  const Status status = client->client->Inspect(association, found = {}, ToTimeout(timeout_ms));
  paths.clear();
  for (const PathFigures& path : found.paths) {
    paths.push_back({path.peer_address.c_str(), static_cast<uint64_t>(path.round_trip.count()),
                     static_cast<uint64_t>(path.rto.count()), path.congestion_window, path.mtu, path.primary,
                     path.confirmed, path.up});
  }
  flat = {found.peer_window,  found.unacknowledged_chunks, found.queued_bytes,
          found.unread_bytes, found.fragment_size,         paths.data(),
          paths.size()};
  *figures = &flat;
  return Report(status);
}

hitless_status hitless_await_acceptance(hitless_client* client, uint64_t ticket, int timeout_ms) {
  const Status status = client->client->AwaitAcceptance(ticket, ToTimeout(timeout_ms));
  if (status != Status::kInvalid) return Report(status);
  return Report(Invalid(Mistake::kNoSuchTicket, "ticket {} has not been issued", ticket), nullptr);
}

hitless_status hitless_mark(hitless_client* client, int timeout_ms, uint64_t* ticket) {
  return Report(client->client->Mark(ToTimeout(timeout_ms)), ticket);
}

hitless_status hitless_finish(hitless_client* client, int timeout_ms) {
  return Report(client->client->Finish(ToTimeout(timeout_ms)));
}

hitless_status hitless_read_spool(hitless_client* client, size_t limit, int timeout_ms, size_t* count) {
  const Status status = client->client->ReadSpool(client->events, ToTimeout(timeout_ms), limit);
  client->flat.Assign(client->events);
  *count = client->events.size();
  return Report(status);
}

hitless_status hitless_release_spool(hitless_client* client, int timeout_ms) {
  return Report(client->client->ReleaseSpool(ToTimeout(timeout_ms)));
}

const char* hitless_describe(hitless_status status) { return Describe(static_cast<Status>(status)); }

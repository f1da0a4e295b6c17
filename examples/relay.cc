// Relays each client's request to some server, and the answer back, exactly once, as a Diameter agent does.
//
//   hitless-relay SERVER_PORT APPLICATION KEY_FILE ENDPOINT...
//
// Associations on our SERVER_PORT are servers, and all others are clients. A message begins with an id of 8 bytes,
// which its answer repeats. An answer of only the id says that no server could be asked, or that the server has gone.
//
// Start as many of these workers as you like, and kill any at any time. All their state is in the table:
//
//   under association   key         value
//   zero                a server                             That server takes requests. Every worker sees this.
//   a server            our id      the client, and its id   An open request, seen by the worker that gets its answer.
//   any peer            (empty)                              The peer has stopped reading, and its worker is to abort
//   it.

#include <hitless/client.h>

#include <algorithm>
#include <cstring>
#include <iostream>
#include <set>
#include <unordered_map>

using namespace hitless::client;
using namespace std::chrono_literals;

namespace {

using Id = uint64_t;

constexpr size_t kBatch = 1024;
constexpr uint32_t kPatienceMs = 4000;  // A peer that acknowledges nothing for this long has stopped reading.

struct Origin {
  Association client = 0;
  Id id = 0;
};

template <typename T>
std::span<const uint8_t> BytesOf(const T& value) {
  return {reinterpret_cast<const uint8_t*>(&value), sizeof value};
}

template <typename T>
T Read(std::span<const uint8_t> bytes) {
  T value;
  std::memcpy(&value, bytes.data(), sizeof value);
  return value;
}

class Relay {
 public:
  Relay(Client& client, uint16_t server_port) : client_(client), server_port_(server_port) {}

  // What was not committed is void, so all state comes from the table.
  void Resume(const Resumed& resumed) {
    state_ = {.worker = resumed.worker, .workers = resumed.workers};
    for (const Up& up : resumed.associations) OnUp(up);
    Apply(resumed.table);
    size_t open = 0;
    for (const auto& [server, requests] : state_.open) open += requests.size();
    std::cout << "one of " << resumed.workers << " workers, with " << open << " open requests" << std::endl;
  }

  void Apply(const Entries& entries) {
    for (const Entry& entry : entries) {
      if (entry.association == 0) {
        std::erase(state_.routes, Read<Association>(entry.key));
        if (entry.value) state_.routes.push_back(Read<Association>(entry.key));
      } else if (IsOurs(entry.association) && entry.value && entry.key.empty()) {
        state_.to_abort.insert(entry.association);
      } else if (IsOurs(entry.association) && entry.value) {
        state_.open[entry.association][Read<Id>(entry.key)] = Read<Origin>(*entry.value);
      }
    }
  }

  void OnUp(const Up& up) {
    if (up.local_port == server_port_) state_.servers.insert(up.association);
  }
  void OnDown(const Down& down) { state_.servers.erase(down.association); }

  // No two events of a lineage have the same sequence, so that serves as our id.
  void OnMessage(Message message, uint64_t sequence) {
    if (message.payload.size() < sizeof(Id)) return;
    const Id id = Read<Id>(message.payload);
    if (!state_.servers.contains(message.association)) {
      std::memcpy(message.payload.data(), &sequence, sizeof sequence);
      const Origin origin{message.association, id};
      state_.requests.emplace_back(origin, std::move(message));
    } else if (const auto request = state_.open[message.association].extract(id)) {
      state_.deletions.Delete(message.association, BytesOf(id));
      Answer(request.mapped(), std::move(message));
    }
  }

  bool has_work_left() const { return state_.has_work_left; }

  // If the workers have changed, this has no effect, and the batch comes again.
  Result Commit() {
    CleanUp();
    std::set<Association> stuck;
    for (bool has_room = true;;) {
      Entries changes = state_.deletions;
      std::vector<Outgoing> sends;
      if (has_room) Publish(stuck, changes);
      has_room && !state_.routes.empty() ? Forward(sends, changes) : RefuseRequests();
      for (const Message& answer : state_.answers) sends.push_back(answer.AsOutgoing());
      std::erase_if(sends, [&](const Outgoing& send) { return stuck.contains(send.association); });

      Result result = client_.Commit(sends, std::nullopt, 100ms, changes);
      if (result.status == Status::kTableFull) {
        has_room = false;  // To wait would hold up the answers, which alone can make room.
        stuck.clear();     // No peer may miss a message unless it is aborted.
      } else if (result.status == Status::kQueueFull) {
        if (result.full != 0 && result.stalled_ms >= kPatienceMs && has_room) stuck.insert(result.full);
      } else {
        Apply(changes);
        state_.requests.clear();
        state_.answers.clear();
        state_.deletions.clear();
        return result;
      }
    }
  }

 private:
  struct State {
    uint32_t worker = 0;
    uint32_t workers = 1;
    std::set<Association> servers;    // of our share, that are up
    std::vector<Association> routes;  // all workers' servers
    std::unordered_map<Association, std::unordered_map<Id, Origin>> open;
    std::set<Association> to_abort;
    bool has_work_left = false;

    // For the next commit.
    std::vector<std::pair<Origin, Message>> requests;
    std::vector<Message> answers;
    Entries deletions;
  };

  bool IsOurs(Association association) const { return association % state_.workers == state_.worker; }

  void Answer(const Origin& origin, Message answer = {.payload = std::vector<uint8_t>(sizeof(Id))}) {
    answer.association = origin.client;
    answer.stream = 0;
    std::memcpy(answer.payload.data(), &origin.id, sizeof origin.id);
    state_.answers.push_back(std::move(answer));
  }

  void Forward(std::vector<Outgoing>& sends, Entries& changes) const {
    for (const auto& [origin, request] : state_.requests) {
      const Id id = Read<Id>(request.payload);
      const Association server = state_.routes[id % state_.routes.size()];
      changes.Put(server, BytesOf(id), BytesOf(origin));
      sends.push_back(
          {.association = server, .payload = request.payload, .payload_protocol = request.payload_protocol});
    }
  }

  void RefuseRequests() {
    for (const auto& [origin, request] : state_.requests) Answer(origin);
    state_.requests.clear();
  }

  void Publish(const std::set<Association>& stuck, Entries& changes) const {
    for (const Association server : state_.servers) {
      if (std::ranges::count(state_.routes, server) == 0) changes.Put(0, BytesOf(server), {});
    }
    for (const Association peer : stuck) changes.Put(peer, {}, {});
  }

  // Another worker may open a request on a server even after its Down, so this looks at the table, and not at events.
  void CleanUp() {
    for (const Association server : state_.routes) {
      if (IsOurs(server) && !state_.servers.contains(server)) state_.deletions.Delete(0, BytesOf(server));
    }
    // A batch may fill a commit by itself, and the refusals then wait for the next.
    size_t bytes = 0;
    for (const auto& [origin, request] : state_.requests) bytes += request.payload.size();
    for (const Message& answer : state_.answers) bytes += answer.payload.size();
    const size_t most = std::min(kBatch, (kMaxBytesInCommit - bytes) / sizeof(Id));
    size_t failed = 0;
    for (auto& [server, requests] : state_.open) {
      for (; !state_.servers.contains(server) && !requests.empty() && failed < most; ++failed) {
        const auto request = requests.extract(requests.begin());
        state_.deletions.Delete(server, BytesOf(request.key()));
        Answer(request.mapped());
      }
    }
    std::erase_if(state_.open, [](const auto& entry) { return entry.second.empty(); });
    state_.has_work_left = failed == most;
    for (const Association peer : state_.to_abort) {
      std::ignore = client_.Abort(peer);
      state_.deletions.Delete(peer, {});
    }
    state_.to_abort.clear();
  }

  Client& client_;
  uint16_t server_port_;
  State state_;
};

// The clients' associations have ended with the lineage, so nobody is left to answer.
void DiscardSpool(Client& client) {
  std::vector<Event> events;
  Status status = Status::kOk;
  while (status == Status::kOk) status = client.ReadSpool(events);
  if (status == Status::kEndOfSpool || status == Status::kSpoolDamaged) client.ReleaseSpool();
}

}  // namespace

int main(int argc, char** argv) {
  const auto server_port = static_cast<uint16_t>(argc < 5 ? 0 : std::strtoul(argv[1], nullptr, 10));
  if (server_port == 0) {
    std::cerr << "usage: " << argv[0] << " SERVER_PORT APPLICATION KEY_FILE ENDPOINT...\n";
    return 2;
  }
  std::string error;
  const std::unique_ptr<Client> client = Client::Open(
      {.application = argv[2], .endpoints = {argv + 4, argv + argc}, .key_file = argv[3], .worker = true}, error);
  if (!client) {
    std::cerr << error << '\n';
    return 1;
  }

  Relay relay(*client, server_port);
  for (std::vector<Event> events;;) {
    client->Receive(events, relay.has_work_left() ? 0s : kForever, kBatch);
    for (Event& event : events) {
      if (auto* message = std::get_if<Message>(&event.what)) relay.OnMessage(std::move(*message), event.sequence);
      if (const auto* table = event.As<TableChanged>()) relay.Apply(table->changes);
      if (const auto* up = event.As<Up>()) relay.OnUp(*up);
      if (const auto* down = event.As<Down>()) relay.OnDown(*down);
      if (const auto* resumed = event.As<Resumed>()) relay.Resume(*resumed);
      if (event.As<Spooled>()) DiscardSpool(*client);
      if (const auto* refused = event.As<Refused>()) std::cerr << refused->endpoint << ": " << refused->reason << '\n';
      if (const auto* news = event.As<Reachability>(); news && !news->reachable) std::cerr << news->reason << '\n';
    }
    if (const Result result = relay.Commit(); !result && result.status != Status::kNotOwner) {
      std::cerr << Describe(result) << '\n';
      return 1;
    }
  }
}

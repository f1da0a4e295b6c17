#include "host/daemon/mailbox_commands.h"

#include <absl/strings/escaping.h>

#include <mutex>
#include <nlohmann/json.hpp>

#include "host/daemon/safe_change.h"
#include "host/system/clock.h"

namespace hitless::host {
namespace {

using mailbox::AsideItem;
using mailbox::AsideQueue;

// Items travel in Base64, as they are encoded in the log.
class MailboxCommands {
 public:
  using Body = nlohmann::json;

  explicit MailboxCommands(Daemon& daemon) : daemon_(daemon) {}

  // Every body has "application". This one has {"after": NUMBER, "waiting": BOOLEAN}, where the number is zero or
  // that of the last reply. The waiting messages end once that number is not below the reply's "last_waiting".
  AdminReply List(const Body& body) {
    struct Page {
      mailbox::DeliveryNumber after;
      mailbox::DeliveryNumber last_waiting;
      AsideQueue::Room room;
      std::vector<AsideQueue::Entry> entries;
      bool has_lost_its_place = false;
    };
    const auto page = daemon_.OnLoop([&daemon = daemon_, application = body.at("application").get<std::string>(),
                                      after = body.at("after").get<uint64_t>(),
                                      waiting = body.at("waiting").get<bool>()]() -> std::optional<Page> {
      const mailbox::Server& server = daemon.gateway().node().server();
      const AsideQueue* const queue = server.AsideOf(application);
      if (!queue) return std::nullopt;
      Page next{{after}, {}, queue->RoomLeft(server.most_aside_bytes())};
      if (!waiting) {
        next.entries = queue->List(next.after);
        return next;
      }
      auto bookmark = after == 0 ? mailbox::Bookmark() : server.bookmarks().Take(application, after);
      if (!bookmark) return Page{.has_lost_its_place = true};
      next.entries = queue->ListWaiting(*bookmark);
      if (bookmark->is_at_end()) return next;
      next.after = {server.bookmarks().Keep(application, *std::move(bookmark))};
      next.last_waiting = {UINT64_MAX};
      return next;
    });
    if (!page) return AdminReply::Error(409, "the gateway's loop does not respond");
    if (!*page) return NotServed();
    const auto& [after, last_waiting, room, entries, has_lost_its_place] = **page;
    if (has_lost_its_place) return AdminReply::Error(409, "the listing has lost its place in the mailbox; try again");
    Body reply = {{"after", after.value},
                  {"last_waiting", last_waiting.value},
                  {"room", {room.items, room.bytes}},
                  {"entries", Body::array()}};
    for (const auto& [number, item] : entries) {
      Bytes encoded;
      Encoder{encoded}(item);
      reply["entries"].push_back({number.value, absl::Base64Escape(std::string(encoded.begin(), encoded.end()))});
    }
    return {.body = reply.dump()};
  }

  // {"after": NUMBER, "through": NUMBER}, for this and the next. The reply has both as the next request needs them.
  AdminReply ListRetained(const Body& body) {
    const auto page =
        daemon_.OnLoop([&daemon = daemon_, application = body.at("application").get<std::string>(),
                        asked = BlocksIn(body)]() -> std::optional<std::pair<Blocks, std::vector<Bytes>>> {
          const mailbox::RetainedReads* const reads = daemon.gateway().node().server().RetainedOf(application);
          if (!reads) return std::nullopt;
          Blocks rest = RestOf(asked, *reads);
          std::vector<Bytes> blocks = reads->List(rest.after, rest.through);
          return std::pair(rest, std::move(blocks));
        });
    if (!page) return AdminReply::Error(409, "the gateway's loop does not respond");
    if (!*page) return NotServed();
    const auto& [rest, blocks] = **page;
    Body reply = BodyOf(rest);
    for (const Bytes& block : blocks)
      reply["blocks"].push_back(absl::Base64Escape(std::string(block.begin(), block.end())));
    return {.body = reply.dump()};
  }

  // {"after": VERSION}. The reply has that as the next request needs it, and some entries.
  AdminReply ListLeftTable(const Body& body) {
    const auto page = daemon_.OnLoop([&daemon = daemon_, application = body.at("application").get<std::string>(),
                                      after = body.at("after").get<uint64_t>()] {
      std::optional<std::pair<uint64_t, Bytes>> next;
      const mailbox::RetainedReads* const reads = daemon.gateway().node().server().RetainedOf(application);
      const mailbox::Table* const table = reads ? reads->TableLeftBehind() : nullptr;
      if (!table) return next;
      Bytes entries;
      const uint64_t reached = table->Pack(after, {}, entries);
      next.emplace(reached, std::move(entries));
      return next;
    });
    if (!page) return AdminReply::Error(409, "the gateway's loop does not respond");
    if (!*page) return AdminReply::Error(409, "a program has begun meanwhile, or this node is not the primary");
    const auto& [after, entries] = **page;
    const std::string encoded = absl::Base64Escape(std::string(entries.begin(), entries.end()));
    return {.body = Body{{"after", after}, {"entries", encoded}}.dump()};
  }

  AdminReply DropRetained(const Body& body) {
    const auto application = body.at("application").get<std::string>();
    return ChangeSafely(daemon_, [application, asked = BlocksIn(body)](node::Node& node) {
      mailbox::RetainedReads* const reads = node.server().RetainedOf(application);
      if (!reads) return NotServed();
      Blocks rest = RestOf(asked, *reads);
      reads->Drop(rest.after, rest.through);
      rest.run_at_work = reads->RunOfFiles();  // for DropArchived
      return AdminReply{.body = BodyOf(rest).dump()};
    });
  }

  // {"run_at_work": NUMBER, "files_may_hold_copies": BOOLEAN, "has_moved_any": BOOLEAN, "given_up": [LINEAGE, ...]}. It
  // changes only this machine's disk, in any role.
  AdminReply DropArchived(const Body& body) {
    Archive& archive = daemon_.archivist().archive();
    std::vector<Archive::File> missing;
    for (const uint64_t lineage : body.value("given_up", std::vector<uint64_t>()))
      missing.push_back(Archive::File::OfGivenUp(body.at("application"), lineage));
    absl::Status status = archive.Drop(Now(), {body.at("application"), body.at("run_at_work")}, missing,
                                       body.value("files_may_hold_copies", false));
    const auto first = Archive::File::FirstOf(body.at("application"));  // What both disks had lost is missed no more.
    if (status.ok() && body.value("has_moved_any", false) && !archive.Has(first))
      status = archive.Add(Now(), first, {});
    return status.ok() ? ReplyWith({}) : AdminReply::Error(409, std::string(status.message()));
  }

  // {"names": [NAME, ...]}
  AdminReply Drop(const Body& body) {
    return Change(body, [names = body.at("names").get<std::vector<std::string>>()](Target target) {
      target.queue.Remove(names, *PermitRemoval(proof::OwnersWord{.is_given = true}));  // by this very command
      return Objections();
    });
  }

  // Likewise, and perhaps {"association": ID, "force": BOOLEAN}
  AdminReply Feed(const Body& body) {
    const AssociationId successor{body.value("association", uint64_t{0})};
    const bool force = body.value("force", false);
    return Change(body, [successor, force, names = body.at("names").get<std::vector<std::string>>()](Target target) {
      mailbox::RetainedReads& reads = *target.server.RetainedOf(target.application);
      if (force) reads.NoteEnded(reads.PausedOwners());  // by the operator's word
      const bool has_paused_reader = !reads.PausedOwners().empty();
      Objections objections;
      for (const std::string& name : names) {
        if (auto objection = target.queue.FeedBack(name, successor, has_paused_reader))
          objections.push_back(*std::move(objection));
      }
      return objections;
    });
  }

  // {"number": NUMBER, "name": NAME}
  AdminReply Skip(const Body& body) {
    const mailbox::DeliveryNumber number{body.at("number").get<uint64_t>()};
    return Change(body, [number, name = body.at("name").get<std::string>()](Target target) {
      const AsideQueue::Objection objection = target.server.Skip(target.application, number, name, time(nullptr));
      return objection ? Objections{*objection} : Objections();
    });
  }

  // {"upload": NUMBER, "offset": NUMBER, "piece": BASE64, "last": BOOLEAN}. A message may be larger than a request, so
  // a list of items comes in pieces. The upload's random number keeps those of two imports apart.
  AdminReply Import(const Body& body) {
    const std::lock_guard lock(importing_);
    const uint64_t upload = body.value("upload", uint64_t{0});
    if (body.at("offset") == 0) {
      upload_ = upload;
      imported_.clear();
    }
    std::string piece;
    if (upload != upload_ || body.at("offset") != imported_.size() || imported_.size() > mailbox::frame::kMaxSize ||
        !absl::Base64Unescape(body.at("piece").get<std::string>(), &piece)) {
      return AdminReply::Error(409, "that piece does not follow the last; is another import under way?");
    }
    imported_ += piece;
    if (!body.at("last")) return ReplyWith({});
    std::vector<AsideItem> items;
    Decoder decoder(AsBytes(imported_));
    decoder(items);
    imported_.clear();
    if (!decoder.ok() || !std::ranges::all_of(items, &AsideItem::IsSound))
      return AdminReply::Error(400, "the messages cannot be read, or one has too long a name or payload");
    return Change(body, [items = std::move(items)](Target target) {
      return target.server.SetAside(target.application, items) ? Objections()
                                                               : Objections{"too many messages are set aside already"};
    });
  }

 private:
  using Objections = std::vector<std::string>;  // one for each message that stays as it was
  struct Target {
    mailbox::Server& server;
    AsideQueue& queue;
    const std::string& application;
  };

  struct Blocks {
    mailbox::DeliveryNumber after;
    mailbox::DeliveryNumber through;
    uint64_t moved = 0;
    uint32_t run_at_work = 0;
    bool may_have_ended = false;  // that run
    bool has_paused_reader = false;
    bool has_table_left = false;
    uint64_t lineage = 0;
    bool files_may_hold_copies = false;
  };

  static Blocks BlocksIn(const Body& body) {
    return {{body.at("after").get<uint64_t>()}, {body.at("through").get<uint64_t>()}};
  }
  static Blocks RestOf(Blocks asked, const mailbox::RetainedReads& reads) {
    return {asked.after,
            std::min(asked.through, reads.last()),
            reads.moved(),
            reads.RunAtWork(),
            reads.may_have_ended(),
            !reads.PausedOwners().empty(),
            reads.TableLeftBehind() != nullptr,
            reads.lineage(),
            reads.FilesMayHoldCopies()};
  }
  static Body BodyOf(Blocks rest) {
    return {{"after", rest.after.value},
            {"through", rest.through.value},
            {"moved", rest.moved},
            {"run_at_work", rest.run_at_work},
            {"may_have_ended", rest.may_have_ended},
            {"has_paused_reader", rest.has_paused_reader},
            {"has_table_left", rest.has_table_left},
            {"lineage", rest.lineage},
            {"files_may_hold_copies", rest.files_may_hold_copies},
            {"blocks", Body::array()}};
  }
  static AdminReply NotServed() { return AdminReply::Error(409, "this node is not the primary"); }
  static AdminReply ReplyWith(const Objections& objections) {
    return {.body = Body{{"objections", objections}}.dump(-1, ' ', false, Body::error_handler_t::replace)};
  }

  AdminReply Change(const Body& body, auto task) {
    const auto application = body.at("application").get<std::string>();
    return ChangeSafely(daemon_, [task = std::move(task), application](node::Node& node) {
      AsideQueue* const queue = node.server().AsideOf(application);
      return queue ? ReplyWith(task(Target{node.server(), *queue, application})) : NotServed();
    });
  }

  Daemon& daemon_;
  std::mutex importing_;
  uint64_t upload_ = 0;
  std::string imported_;
};

}  // namespace

void AddMailboxCommands(AdminServer& server, Daemon& daemon) {
  const auto commands = std::make_shared<MailboxCommands>(daemon);
  const auto add = [&](const char* path, auto method) {
    server.AddCommand(path, [commands, method](const AdminRequest& request) {
      try {
        return std::invoke(method, *commands, MailboxCommands::Body::parse(request.body));
      } catch (const MailboxCommands::Body::exception&) {
        return AdminReply::Error(400, "the request lacks a field, or has one of the wrong type");
      }
    });
  };
  add("/mailbox/list", &MailboxCommands::List);
  add("/mailbox/drop", &MailboxCommands::Drop);
  add("/mailbox/feed", &MailboxCommands::Feed);
  add("/mailbox/skip", &MailboxCommands::Skip);
  add("/mailbox/import", &MailboxCommands::Import);
  add("/mailbox/list-retained", &MailboxCommands::ListRetained);
  add("/mailbox/list-left-table", &MailboxCommands::ListLeftTable);
  add("/mailbox/drop-retained", &MailboxCommands::DropRetained);
  add("/mailbox/drop-archived", &MailboxCommands::DropArchived);
  server.AddQuery(kArchivePath, [&daemon](const AdminRequest& request) { return daemon.archivist().Answer(request); });
}

}  // namespace hitless::host

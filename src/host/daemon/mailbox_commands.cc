#include "host/daemon/mailbox_commands.h"

#include <absl/strings/escaping.h>

#include <mutex>
#include <nlohmann/json.hpp>

namespace hitless::host {
namespace {

using mailbox::AsideItem;
using mailbox::AsideQueue;

// Items travel in Base64, as they are encoded in the log.
class MailboxCommands {
 public:
  using Body = nlohmann::json;

  explicit MailboxCommands(Daemon& daemon) : daemon_(daemon) {}

  // {"after": NUMBER, "waiting": BOOLEAN}
  AdminReply List(const Body& body) {
    struct Page {
      mailbox::DeliveryNumber after;
      std::vector<AsideQueue::Entry> entries;
    };
    const auto page = std::make_shared<Page>(Page{{body.at("after").get<uint64_t>()}});
    AdminReply reply = OnQueue(body, [page, waiting = body.at("waiting").get<bool>()](Target target) {
      page->entries = waiting ? target.queue.ListWaiting(page->after) : target.queue.List(page->after);
      return Objections();
    });
    if (reply.status != kDone) return reply;
    Body entries = Body::array();
    for (const auto& [number, item] : page->entries) {
      Bytes encoded;
      Encoder{encoded}(item);
      entries.push_back({number.value, absl::Base64Escape(std::string(encoded.begin(), encoded.end()))});
    }
    return {.body = Body{{"after", page->after.value}, {"entries", entries}}.dump()};
  }

  // {"names": [NAME, ...]}, for this and the next
  AdminReply Drop(const Body& body) {
    return OnQueue(body, [names = body.at("names").get<std::vector<std::string>>()](Target target) {
      target.queue.Remove(names);
      return Objections();
    });
  }

  AdminReply Feed(const Body& body) {
    return OnQueue(body, [names = body.at("names").get<std::vector<std::string>>()](Target target) {
      Objections objections;
      for (const std::string& name : names) {
        if (AsideQueue::Objection objection = target.queue.FeedBack(name)) objections.push_back(*std::move(objection));
      }
      return objections;
    });
  }

  // {"number": NUMBER, "name": NAME}
  AdminReply Skip(const Body& body) {
    const mailbox::DeliveryNumber number{body.at("number").get<uint64_t>()};
    return OnQueue(body, [number, name = body.at("name").get<std::string>()](Target target) {
      const AsideQueue::Objection objection =
          target.node.server().Skip(target.application, number, name, time(nullptr));
      return objection ? Objections{*objection} : Objections();
    });
  }

  // {"offset": NUMBER, "piece": BASE64, "last": BOOLEAN}. A message may be larger than a request, so a list of items
  // comes in pieces.
  AdminReply Import(const Body& body) {
    const std::lock_guard lock(importing_);
    std::string piece;
    if (body.at("offset") == 0) imported_.clear();
    if (body.at("offset") != imported_.size() || imported_.size() > mailbox::frame::kMaxSize ||
        !absl::Base64Unescape(body.at("piece").get<std::string>(), &piece)) {
      return AdminReply::Error(409, "that piece does not follow the last; is another import under way?");
    }
    imported_ += piece;
    std::vector<AsideItem> items;
    if (body.at("last")) {
      Decoder decoder(AsBytes(imported_));
      decoder(items);
      if (!decoder.ok()) return AdminReply::Error(400, "the messages cannot be read");
      imported_.clear();
    }
    return OnQueue(body, [items = std::move(items)](Target target) {
      return target.node.server().SetAside(target.application, items)
                 ? Objections()
                 : Objections{"too many messages are set aside already"};
    });
  }

 private:
  using Objections = std::vector<std::string>;  // one for each message that stays as it was
  struct Target {
    node::Node& node;
    AsideQueue& queue;
    const std::string& application;
  };

  static constexpr int kDone = 200;

  // Every body also has "application".
  AdminReply OnQueue(const Body& body, auto task) {
    const auto outcome = daemon_.OnLoop(
        [&daemon = daemon_, task = std::move(task), application = body.at("application").get<std::string>()] {
          node::Node& node = daemon.gateway().node();
          AsideQueue* const queue = node.server().AsideOf(application);
          return queue ? std::optional(task(Target{node, *queue, application})) : std::nullopt;
        });
    if (!outcome) return AdminReply::Error(503, "the gateway's loop does not respond");
    if (!*outcome) return AdminReply::Error(409, "this node is not the primary");
    return {.body = Body{{"objections", **outcome}}.dump(-1, ' ', false, Body::error_handler_t::replace)};
  }

  Daemon& daemon_;
  std::mutex importing_;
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
}

}  // namespace hitless::host

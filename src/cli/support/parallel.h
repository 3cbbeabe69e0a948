// Parallel loops over indexes. Both stop at the first error or interrupt and return it.
#pragma once

#include <condition_variable>
#include <deque>
#include <functional>
#include <future>
#include <map>
#include <mutex>

#include "common/parallel_loop.h"

namespace parareal::cli {

// As run_parallel_loop.
Result<void> run_in_parallel(int count, int thread_count,
                             const std::function<Result<void>(int index)>& function);

// Producers emit any number of values per index. `consume` receives them on the calling thread,
// ordered by index and then by emission. At most 3 * `thread_count` values exist at once.
template <typename Value>
class OrderedPipeline {
 public:
  using Sink = std::function<Result<void>(Value)>;
  using Producer = std::function<Result<void>(int index, const Sink& emit)>;

  static Result<void> run(int count, int thread_count, const Producer& produce,
                          const Sink& consume) {
    OrderedPipeline pipeline;
    std::future<Result<void>> production = std::async(std::launch::async, [&] {
      const Stopper stopper{pipeline, pipeline.is_production_over_};
      return run_in_parallel(count, thread_count, [&](int index) {
        return pipeline.produce_index(index, thread_count, produce);
      });
    });
    Result<void> consumed = pipeline.consume_all(count, consume);
    Result<void> produced = production.get();
    if (!consumed) return consumed;
    return pipeline.producer_error_ ? *pipeline.producer_error_ : produced;
  }

 private:
  static constexpr size_t kQueueCapacity = 2;

  struct Queue {
    std::deque<Value> values;
    bool is_closed = false;
  };

  // Sets `flag` and wakes every thread on scope exit, which an exception may cause.
  struct Stopper {
    OrderedPipeline& pipeline;
    bool& flag;
    bool is_armed = true;
    ~Stopper() {
      const std::lock_guard lock(pipeline.mutex_);
      flag = flag || is_armed;
      pipeline.changed_.notify_all();
    }
  };

  template <typename Predicate>
  Result<void> wait_until(std::unique_lock<std::mutex>& lock, Predicate is_ready) {
    changed_.wait(lock, [&] { return is_aborted_ || is_ready(); });
    if (is_aborted_) return make_error(ErrorCode::kIo, "the pipeline was aborted");
    return {};
  }

  Result<void> produce_index(int index, int thread_count, const Producer& produce) {
    Stopper stopper{*this, is_aborted_};
    std::unique_lock lock(mutex_);
    RETURN_IF_ERROR(wait_until(lock, [&] { return index < consumed_index_ + thread_count; }));
    Queue& queue = queues_[index];
    lock.unlock();
    Result<void> result = produce(index, [&](Value value) -> Result<void> {
      std::unique_lock queue_lock(mutex_);
      RETURN_IF_ERROR(wait_until(queue_lock, [&] { return queue.values.size() < kQueueCapacity; }));
      queue.values.push_back(std::move(value));
      changed_.notify_all();
      return {};
    });
    lock.lock();
    if (!result && !is_aborted_ && !producer_error_) producer_error_ = result.error();
    queue.is_closed = static_cast<bool>(result);
    stopper.is_armed = !result;
    return result;
  }

  // Returns only the errors of `consume`.
  Result<void> consume_all(int count, const Sink& consume) {
    const Stopper stopper{*this, is_aborted_};
    std::unique_lock lock(mutex_);
    while (consumed_index_ < count) {
      Queue& queue = queues_[consumed_index_];
      const auto is_readable = [&] { return queue.is_closed || !queue.values.empty(); };
      if (!wait_until(lock, [&] { return is_readable() || is_production_over_; })) break;
      if (!is_readable()) break;
      changed_.notify_all();
      if (queue.values.empty()) {
        queues_.erase(consumed_index_++);
        continue;
      }
      Value value = std::move(queue.values.front());
      queue.values.pop_front();
      lock.unlock();
      RETURN_IF_ERROR(consume(std::move(value)));
      lock.lock();
    }
    return {};
  }

  std::mutex mutex_;
  std::condition_variable changed_;
  std::map<int, Queue> queues_;
  int consumed_index_ = 0;
  bool is_aborted_ = false;
  bool is_production_over_ = false;
  std::optional<Error> producer_error_;
};

}  // namespace parareal::cli

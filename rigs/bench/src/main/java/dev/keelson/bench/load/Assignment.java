package dev.keelson.bench.load;

import dev.keelson.bench.ship.Ship;
import java.util.List;

/**
 * One process's share of a run.
 *
 * @param run marks this run's writes, so that the audit can tell them from earlier runs'
 * @param workstations the numbers of its workstations
 * @param hotRate its share of the deck plan's changes a second
 * @param hotWriters how many further workstations it has to make those changes
 * @param reviewRate its share of the changes a second to assemblies under review
 * @param reviewers how many further workstations it has to make those
 * @param reports how many further workstations it has that run long reports, one after another
 * @param freezeMillis how long the process freezes in the measured step, or 0. The latencies of a
 *     process that freezes are not recorded; its answers are checked like any others.
 * @param late whether its workstations are latecomers, which only fill what their namesakes cache
 * @param far whether it is behind the long link
 * @param starved whether it loses most of its CPU. Its latencies are not recorded either.
 */
public record Assignment(
    int run,
    Ship ship,
    Traffic traffic,
    Caches caches,
    List<Integer> workstations,
    double hotRate,
    int hotWriters,
    double reviewRate,
    int reviewers,
    int reports,
    long freezeMillis,
    boolean late,
    boolean far,
    boolean starved) {}

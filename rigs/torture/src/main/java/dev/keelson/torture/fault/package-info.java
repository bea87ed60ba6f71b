/** The faults, the network that they act on, and the schedule that deals them out. */
@NullMarked
package dev.keelson.torture.fault;

import org.jspecify.annotations.NullMarked;
